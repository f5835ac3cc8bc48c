PYTHON ?= python3
BIN := .venv/bin
BUILT_FROM := pyproject.toml setup.py constraints.txt $(wildcard src/*/native/*.[ch] src/*/*/native/*.[ch])
# An editable install has no bytecode. Where Python may not write any, each process would compile its own.
COMPILE := $(BIN)/python -m compileall -q src
QUICK_TESTS := $(BIN)/pytest -q --durations=25 --quick --dist worksteal -n logical

.PHONY: demo test quick lint lock

demo: .venv/installed
	$(BIN)/galewatch demo

# A test of real processes runs 25 of them, so it gets several cores.
test: .venv/installed-dev
	$(QUICK_TESTS)
	$(BIN)/pytest -q --durations=25 --rest --dist loadfile --no-loadscope-reorder \
		-n $$($(BIN)/python -c 'import os; print(max(1, os.cpu_count() // 4))')

quick: lint
	$(QUICK_TESTS)

lint: .venv/installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
	$(BIN)/python -m tests.import_cycles

# Locks what pyproject.toml has gained. To move a package on, add UPGRADE='--upgrade-package NAME'.
lock: .venv/installed-dev
	$(BIN)/uv pip compile --quiet --universal --extra dev --no-annotate --custom-compile-command 'make lock' \
		$(UPGRADE) --output-file constraints.txt pyproject.toml

.venv/installed: $(BUILT_FROM) | .venv
	$(BIN)/pip install --quiet --constraint constraints.txt --editable .
	$(COMPILE)
	touch $@

.venv/installed-dev: $(BUILT_FROM) | .venv
	$(BIN)/pip install --quiet --constraint constraints.txt --editable '.[dev]'
	$(COMPILE)
	touch $@

.venv:
	$(PYTHON) -m venv .venv
