"""The frozen copy of 0.5.0 is what was released."""

from tests.formats.freeze_source import checksum, on_disk


def test_nobody_has_edited_it():
    assert checksum(on_disk()) == "7999d517baea5b825802fe6a2db914dbc46b77cda9782a5598b82e25ce094608"
