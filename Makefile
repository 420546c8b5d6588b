# Entry points. CMake does the building; see docs/development.md.
PRESET ?= release
BUILD_DIRECTORY := build/$(PRESET)
JOBS ?= $(shell nproc)
# Each pytest worker runs a localnet, so it gets 4 cores. With 0 workers pytest runs the tests in its own process.
PYTEST_WORKERS ?= $(shell echo $$(($(JOBS) / 4)))
# Debian's interpreter, which sees the python3-* packages.
PYTHON := /usr/bin/python3
PROMTOOL := build/tools/promtool

.PHONY: run build furrow package configure test test-native test-process lint tidy schema format clean

run: furrow
	$(BUILD_DIRECTORY)/furrow demo

configure:
	@scripts/install-packages scripts/packages.txt
	@test -f $(BUILD_DIRECTORY)/build.ninja || cmake --preset $(PRESET)

furrow: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target furrow

build: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)

package: furrow
	packaging/build-package $(BUILD_DIRECTORY)/furrow build/package

$(PROMTOOL):
	scripts/extract-promtool $@

test: test-native test-process

test-native: build
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --output-on-failure --no-tests=error

test-process: build
	@scripts/install-packages scripts/test-packages.txt
	@$(MAKE) --no-print-directory --silent $(PROMTOOL)
	FURROW_BINARY=$(abspath $(BUILD_DIRECTORY))/furrow $(PYTHON) -m pytest \
	  --numprocesses $(PYTEST_WORKERS) --dist loadfile $(PYTEST_OPTIONS)

lint: tidy
	scripts/lint

tidy: configure
	JOBS=$(JOBS) scripts/tidy $(BUILD_DIRECTORY)

schema: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target schema_test
	FURROW_UPDATE_DOCS=1 $(BUILD_DIRECTORY)/tests/schema_test
	$(PYTHON) -m tools.schema

format:
	scripts/lint --fix

clean:
	rm -rf build
