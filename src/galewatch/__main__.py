from galewatch.cli.main import app

app(prog_name="galewatch")
