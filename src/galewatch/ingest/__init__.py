"""The ways in: other systems' formats, decoded into events. Nothing here touches the network."""
