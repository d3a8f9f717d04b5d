package test

import (
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// takeDescriptors lets a process open nothing more, until giveBack is called.
func (p *process) takeDescriptors() (giveBack func()) {
	var was unix.Rlimit
	check(p.t, unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_NOFILE, nil, &was))
	check(p.t, unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: was.Max}, nil))
	return func() { check(p.t, unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_NOFILE, &was, nil)) }
}

// Promise E1. One chat is in the middle of its reply, and another cannot even connect.
func TestALackOfDescriptorsCostsChatsOnlyTime(t *testing.T) {
	t.Parallel()
	const length = 100
	s := newSwarm(t)
	want := reference(t, s.file, prompt, length)
	m := s.volunteer()
	serve := m.daemon("serve", "--token-time", "20ms")
	first := m.begin("run", "--max-tokens", strconv.Itoa(length), model, prompt)
	eventually(t, "the reply has begun", func() bool { return first.stdout.String() != "" })

	giveBack := serve.takeDescriptors()
	second := m.beginChat()
	eventually(t, "the second chat is held up", func() bool { return second.hasExited() || strings.Contains(second.stderr.String(), "Waiting") })
	giveBack()
	first.wantReply(want)
	second.wantReply(s.want)
}
