"""Only the machines that have the cluster's `client.json` can read or change a benchmark's record."""

import http.client
import json

import pytest

from galewatch.errors import InvalidInput
from galewatch_lab.bench.meeting import Meeting
from tests.programs import free_port


def test_the_record_is_served_only_to_those_with_the_same_token(tmp_path):
    def meeting_of(token):
        (client := tmp_path / "client.json").write_text(json.dumps({"urls": {"n1": "x"}, "token": token}))
        return Meeting.at("127.0.0.1", port, client)

    def status(method, path):
        connection = http.client.HTTPConnection("127.0.0.1", port)
        connection.request(method, path, b"forged")
        with connection.getresponse() as response:
            connection.close()
            return response.status

    port = free_port()
    with (meeting := meeting_of("secret")).serving(tmp_path / "record"):
        meeting.put("seen/a", b"true")
        assert [status("PUT", "/seen/a"), status("GET", "/seen/a"), status("GET", "/time")] == [401] * 3
        with pytest.raises(InvalidInput, match="the same client"):
            meeting_of("another").put("seen/a", b"forged")
        assert meeting.get("seen/a") == b"true"
    assert "secret" not in meeting.key
    with pytest.raises(InvalidInput, match="has no token"):
        meeting_of("")
