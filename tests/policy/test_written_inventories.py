"""An inventory as a person may have written it loses nothing in silence, and its errors say where to look."""

import pytest

from galewatch.errors import InvalidInput
from galewatch.policy.inventory import parse_inventory, parse_patch

HOST = '{"id": "h1", "rack": "r1"}'


def inventory(hosts=HOST, more=""):
    return f'{{"hosts": [\n{hosts}],\n"tenants": [], "services": []{more}}}'.encode()


@pytest.mark.parametrize("parse", [parse_inventory, parse_patch])
@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (inventory(more=', "hosts": []'), "an object has the key 'hosts' twice"),
        (
            inventory('{"id": "h1", "protected": true, "rack": "r1", "protected": false}'),
            "the item 'h1' has the key 'protected' twice",
        ),
        (inventory('{"id": "h1", "rack": "r1", "labels": {"a": "1", "\\u0061": "2"}}'), "the key 'a' twice"),
        (inventory('{"id": "h1", "rack": "r1 "}'), "the rack 'r1 ' has a space at one end"),
        (inventory('{"id": "é" "rack": "r1"}'), r"\(line 2, column 12\)"),
        (inventory(f"{HOST} // the first"), r"\(line 2, column 28\)"),
        (b"id,rack\nh1,r1\n", "not CSV"),
        (b"```json\n" + inventory() + b"\n```", "not CSV, YAML or Markdown"),
        (inventory().decode().encode("utf-16"), "in UTF-8"),
        (inventory().replace(b"h1", b"h\xe9"), "UTF-8"),
    ],
)
def test_it_is_refused_with_its_cause(parse, text, cause):
    with pytest.raises(InvalidInput, match=cause):
        parse(text)


def test_a_byte_order_mark_and_windows_line_ends_change_nothing():
    assert parse_inventory(b"\xef\xbb\xbf" + inventory().replace(b"\n", b"\r\n")) == parse_inventory(
        inventory()
    )
