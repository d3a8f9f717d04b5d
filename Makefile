# Tools are pinned, built from source by the Go toolchain, and kept in bin/.
GOLANGCI_LINT_VERSION := v2.16.0
GOLANGCI_LINT := bin/golangci-lint-$(GOLANGCI_LINT_VERSION)
GOTESTSUM_VERSION := v1.13.0
GOTESTSUM := bin/gotestsum-$(GOTESTSUM_VERSION)

# This is `go test`, but it ends by naming each test that was skipped or failed, and why.
GO_TEST := $(GOTESTSUM) --format standard-quiet --

SEED := 1
FUZZTIME := 30s
STORMS := 1
TURNS := 10000
FAULTS := 500
# A storm begins on this commit, which is the oldest release that we talk to, and is upgraded.
OLDER := 56a64e4b
# More flags for each storm, such as --keep-seed.
STORM_FLAGS :=
PLATFORMS := linux/amd64 linux/arm64 darwin/arm64 windows/amd64

.PHONY: build quick test test-deps known outside fuzz check bench hostile load-test household lint cross docs release clean

build: ## Build kestrel into bin/, and on Linux a kestrel-lab that needs no toolchain for --slow.
	CGO_ENABLED=0 go build -o bin/ ./cmd/kestrel
	[ "$$(go env GOOS)" != linux ] || go run ./lab/slowclock/build bin/kestrel-lab ./cmd/kestrel-lab

# It leaves out llama.cpp, the lab, the releases, and the tests that drive the built program.
quick: export CGO_ENABLED := 0
quick: $(GOTESTSUM) ## Run the product's own tests. It needs only Go, and takes about a minute.
	$(GO_TEST) $$(go list ./cmd/kestrel ./internal/... ./test/docs | grep -v /engine/llama)

# Many packages start whole swarms, so only a few are tested at once.
test: test-deps $(GOTESTSUM) ## Install what the tests need, and run them with the race detector.
	$(GO_TEST) -race -count=1 -p 6 -timeout 20m ./...

known: test-deps $(GOTESTSUM) ## Run the scripts that show open bugs, which are expected to fail. Run it as root.
	$(GO_TEST) -tags outside -count=1 -timeout 40m -parallel 8 -run OpenBugs ./test/outside

outside: test-deps $(GOTESTSUM) ## Run every script from outside tests. Run it as root; it takes about half an hour.
	$(GO_TEST) -tags outside -count=1 -timeout 90m -parallel 8 ./test/outside

fuzz: ## Run every fuzz target for FUZZTIME each. That takes about ten minutes.
	scripts/fuzz.sh $(FUZZTIME)

check: export KESTREL_LLAMA_DIR := $(CURDIR)/bin/check/llama
check: ## Hold the program to its promises through TURNS turns and FAULTS faults. Run it as root, with six cores for each of STORMS; one takes 20 minutes.
	scripts/build-checker.sh bin/check $(OLDER)
	bin/check/kestrel engine install --if-missing
	scripts/storms.sh bin/check out/check $(STORMS) $(SEED) $(TURNS) $(FAULTS) $(STORM_FLAGS)

bench: ## Measure what a volunteer pays. Run it as root, on a quiet machine with 10 GB of free disk.
	go test -run=^$$ -bench=. -benchtime=1x -timeout 90m ./test

hostile: ## Attack real nodes, and fail if honest chats suffer more than they may. Linux only, on 8 quiet cores; it takes 20 minutes.
	go test -run=^$$ -bench=. -benchtime=1x -timeout 40m ./test/hostile; bars=$$?; \
	go test -v -count=1 -timeout 40m ./test/strangers -slow && exit $$bars

load-test: ## Load three trackers with a release to 23,000 peers, and then one with 50,000. Linux only; it takes 9 minutes, and the crowds need 18 GB and 16 more cores.
	@CGO_ENABLED=0 go build -o bin/ ./cmd/kestrel ./lab/load
	@bin/load run -program bin/kestrel -release -peers 23000 -slices 400000 -trackers 3 -kill -for 50s; release=$$?; \
	bin/load run -program bin/kestrel && exit $$release

household: build ## Measure the transport on home links, beside a video call. Run it as root, on 4 quiet cores; it takes 12 minutes.
	go run ./lab/household -program bin/kestrel

# The tests' llama.cpp can be installed again, so it goes in the cache, where the program looks too.
test-deps:
	scripts/install-test-deps.sh
	scripts/install-chat-templates.sh
	scripts/install-client-packages.sh
	scripts/install-trained-models.sh
	XDG_STATE_HOME=$(HOME)/.cache CGO_ENABLED=0 go run ./cmd/kestrel engine install --if-missing $(if $(filter linux/amd64,$(shell go env GOOS)/$(shell go env GOARCH)),--pictures)

lint: $(GOLANGCI_LINT) ## Check style, that packages import only downwards, and that no large type grows.
	$(GOLANGCI_LINT) run
	go run ./lab/size
	scripts/lint-scripts.sh

cross: ## Check that the product builds without cgo on every platform.
	@for platform in $(PLATFORMS); do \
		echo "building for $$platform"; \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} go build -o /dev/null ./cmd/kestrel || exit 1; \
	done

docs: ## Write the commands' reference pages again from their help texts.
	go test -count=1 ./cmd/... -run Reference -update

release: export GOFLAGS += -trimpath
release: ## Build the archives and packages into dist/.
	for platform in $(sort $(PLATFORMS) darwin/amd64 windows/arm64); do packaging/archive.sh $$platform dist || exit 1; done
	for arch in amd64 arm64; do packaging/packages.sh $$arch dist || exit 1; done
	cd dist && sha256sum *.tar.gz *.zip *.deb *.rpm >checksums.txt

clean:
	rm -rf bin dist

$(GOLANGCI_LINT):
	GOBIN=$(CURDIR)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
	mv bin/golangci-lint $@

$(GOTESTSUM):
	GOBIN=$(CURDIR)/bin go install gotest.tools/gotestsum@$(GOTESTSUM_VERSION)
	mv bin/gotestsum $@
