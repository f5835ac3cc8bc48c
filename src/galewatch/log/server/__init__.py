"""The log's process, which drives a member with real sockets, files and clocks."""
