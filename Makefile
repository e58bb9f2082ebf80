# make           builds build/release/quorate
# make test      builds and runs the tests; PRESET=asan adds AddressSanitizer and UBSan
# make check     lints the uncommitted files and runs the basic tests, for use between commits
# make demo      runs the freight workload on a local cluster and kills a writer
# make lint      runs the formatter, the linters and the layer check; SINCE=COMMIT selects changed files
# make install   installs the binary under PREFIX
# make package   builds a Debian package in build/release
# make profile   records the execution profile that guides the optimizer
#
# Each target first installs the Debian packages that it needs and that are missing.

PRESET ?= release
PREFIX ?= /usr/local
BUILD_DIRECTORY := build/$(PRESET)

CORE_COUNT := $(shell nproc)
# A compiler process needs up to 1 GiB.
JOBS ?= $(shell awk -v cores=$(CORE_COUNT) '/^MemAvailable/ { jobs = int($$2 / 2^20); \
	print (jobs < 1 ? 1 : jobs < cores ? jobs : cores) }' /proc/meminfo)
# A test that runs a whole cluster counts as several jobs (its PROCESSORS property).
TEST_JOBS ?= $(CORE_COUNT)

BUILD := cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)
RUN_TESTS := ctest --test-dir $(BUILD_DIRECTORY) --parallel $(TEST_JOBS) --output-on-failure \
	--no-tests=error --timeout 900 --output-log $(BUILD_DIRECTORY)/ctest.log

.PHONY: all configure build-tests test test-basic check build-thread-tests test-threads demo lint \
	install package profile clean
.NOTPARALLEL:

all: configure
	$(BUILD) --target quorate

configure:
	@tools/install-packages build $(if $(filter-out release,$(PRESET)),sanitizers)
	@test -e $(BUILD_DIRECTORY)/build.ninja || cmake --preset $(PRESET)

build-tests: configure
	@tools/install-packages test
	$(BUILD)

test: build-tests
	$(RUN_TESTS) $(CTEST_OPTIONS)

# Tests labelled "external" spend their time outside Quorate's code, and those labelled "extended"
# vary the faults of other tests.
test-basic: build-tests
	$(RUN_TESTS) --label-exclude 'external|extended' $(CTEST_OPTIONS)

check: SINCE ?= HEAD
check: lint test-basic

build-thread-tests: configure
	$(BUILD) --target runtime_test platform_test quorate promise_check

# The tests of the code that starts threads, for PRESET=tsan.
test-threads: export TSAN_OPTIONS = suppressions=$(CURDIR)/tests/thread_sanitizer.supp
test-threads: build-thread-tests
	$(BUILD_DIRECTORY)/runtime_test --gtest_brief=1
	$(BUILD_DIRECTORY)/platform_test --gtest_brief=1
	$(BUILD_DIRECTORY)/promise_check run kill_writers --rounds 1 --writers 3 --clients 12 \
		--freight-clients 12 --freight-scale 1 --freight-rate 100

demo: all
	$(BUILD_DIRECTORY)/quorate demo

lint:
	@tools/install-packages build lint test
	@cmake --preset lint --log-level=WARNING >/dev/null
	tools/lint build/lint $(JOBS) $(SINCE)

install: all
	cmake --install $(BUILD_DIRECTORY) --prefix $(PREFIX)

package: all
	@tools/install-packages package
	cd $(BUILD_DIRECTORY) && cpack

profile:
	@tools/install-packages test sanitizers
	$(MAKE) PRESET=instrumented
	benchmarks/record_profile.py build/instrumented/quorate cmake/quorate.profdata

clean:
	rm -rf build
