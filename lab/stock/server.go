//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

// A contender is a server with its settings.
type contender struct {
	name    string
	line    []string
	isStock bool
	// readAheadKB, unless it is empty, is how much the system reads at a page fault while the server runs.
	readAheadKB string
}

// contenders returns each kestrel, and llama-server with each pair of the given settings.
func (b *bench) contenders(stockThreads, readAheadsKB []string) (all []contender) {
	for _, program := range b.programs {
		words := strings.Fields(program)
		serve := []string{"--data", "chatter", "serve", "--offline", "--http", b.address(2), "--context", contextTokens}
		all = append(all, contender{name: filepath.Base(program), line: slices.Concat(words[:1], serve, words[1:])})
	}
	if b.stock == "" {
		return all
	}
	for _, threads := range stockThreads {
		for _, kb := range readAheadsKB {
			// Repacking would copy the whole model into memory, and small batches would each read it again.
			line := []string{
				b.stock, "--model", modelFile, "--port", strconv.Itoa(b.port + 2), "--ctx-size", contextTokens, "--threads", threads,
				"--no-repack", "--no-warmup", "--parallel", "1", "--batch-size", "4096", "--ubatch-size", "4096",
			}
			all = append(all, contender{name: fmt.Sprintf("stock t=%s ra=%s", threads, kb), line: line, isStock: true, readAheadKB: kb})
		}
	}
	return all
}

// importers returns each kestrel, on a data folder into which the model has been imported.
func (b *bench) importers() []contender {
	all := b.contenders(nil, nil)
	for _, c := range all {
		c.line[slices.Index(c.line, "chatter")] = "importer"
	}
	return all
}

// withFlags returns each kestrel and one llama-server, with more flags for each kind.
func (b *bench) withFlags(ours, stocks string) []contender {
	all := b.contenders(b.stockThreads[:1], []string{""})
	for i, c := range all {
		flags := ours
		if c.isStock {
			flags = stocks
		}
		all[i].line = append(all[i].line, strings.Fields(flags)...)
	}
	return all
}

// A server is a contender that runs in a control group of its own.
type server struct {
	*bench
	contender
	group string
	stop  func()
}

func (b *bench) try(ctx context.Context, c contender, ramBytes int64, measure trial) (line string, err error) {
	s := &server{bench: b, contender: c, stop: func() {}}
	if s.group, err = os.MkdirTemp(b.cgroup, "stock-"); err != nil {
		return "", err
	}
	defer func() {
		s.stop()
		err = errors.Join(err, os.Remove(s.group))
	}()
	if ramBytes > 0 {
		limit := []byte(strconv.FormatInt(ramBytes, 10))
		name := filepath.Join(s.group, "memory.max")
		if _, err := os.Stat(name); err != nil {
			name = filepath.Join(s.group, "memory.limit_in_bytes")
		}
		if err := errors.Join(os.WriteFile(name, limit, 0), dropFromPageCache(b.dir)); err != nil {
			return "", err
		}
	}
	if c.readAheadKB != "" {
		restore, failure := setReadAhead(b.dir, c.readAheadKB)
		if failure != nil {
			return "", failure
		}
		defer func() { err = errors.Join(err, restore()) }()
	}
	if err := s.restart(ctx); err != nil {
		return "", err
	}
	return measure(ctx, s)
}

// restart stops the server if it runs, starts it, and has it load the model.
func (s *server) restart(ctx context.Context) error {
	s.stop()
	program := s.command(ctx, s.line[0]).Path
	cmd := s.command(ctx, "sh", append([]string{"-c", `echo $$ >"$0/cgroup.procs" && exec "$@"`, s.group, program}, s.line[1:]...)...)
	stop, err := startServing(ctx, cmd, "http://"+s.address(2)+"/v1/models")
	if err != nil {
		return err
	}
	s.stop = stop
	_, err = s.chat(ctx, request{Messages: []message{{"user", "hi"}}, MaxTokens: 1}, func() {})
	return err
}

// startServing starts a command, and waits until a URL answers.
func startServing(ctx context.Context, cmd *exec.Cmd, url string) (stop func(), _ error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return nil, err
	}
	var log bytes.Buffer
	cmd.Stderr = &log
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = cmd.Wait() // The log says why it has ended.
	}()
	for {
		select {
		case <-exited:
			return nil, fmt.Errorf("%v has ended: %s", cmd, &log)
		case <-time.After(100 * time.Millisecond):
		}
		answer, err := http.DefaultClient.Do(req)
		if err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK {
			return func() {
				_ = cmd.Cancel() // It may have ended already.
				<-exited
			}, nil
		}
	}
}

// readBytes returns how much the server's processes have read from the disk.
func (s *server) readBytes() (total float64) {
	for _, p := range s.processes() {
		if counters, err := p.IOCounters(); err == nil {
			total += float64(counters.DiskReadBytes)
		}
	}
	return total
}

// cpuSeconds returns how long the server's processes have computed.
func (s *server) cpuSeconds() (total float64) {
	for _, p := range s.processes() {
		if times, err := p.Times(); err == nil {
			total += times.User + times.System
		}
	}
	return total
}

func (s *server) processes() (all []*process.Process) {
	pids, _ := os.ReadFile(filepath.Join(s.group, "cgroup.procs"))
	for word := range strings.FieldsSeq(string(pids)) {
		pid, _ := strconv.ParseInt(word, 10, 32)
		all = append(all, &process.Process{Pid: int32(pid)})
	}
	return all
}
