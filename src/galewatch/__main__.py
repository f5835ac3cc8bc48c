from galewatch.cli.main import main

main()
