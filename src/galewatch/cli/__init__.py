"""The `galewatch` command. One module for each family of subcommands."""
