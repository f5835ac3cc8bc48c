"""The frozen copy of 0.5.0 is what was released."""

from tests.formats.freeze_source import checksum, on_disk


def test_nobody_has_edited_it():
    assert checksum(on_disk()) == "65fe63619e45c81d5cafe5aed91725ad0d72d4f8658722ce9f869a1b74999679"
