//go:build unix

package test

import (
	"os"
	"path/filepath"
	"testing"
)

// Promise 3. Both swarms call their model by the same name.
func TestAMachineKeepsTheModelsOfEachSwarm(t *testing.T) {
	t.Parallel()
	for _, layout := range []string{"current", "flat"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			first := newSwarm(t)
			second := newSwarmOf(t, generate(t, 2))
			firstID := first.invite.Root.String()
			m := newMachine(t)
			m.run("join", first.invite.String())
			m.run("pull", "--all", model)
			if layout == "flat" {
				flatten(t, m.data)
			}

			m.run("list", "--join", second.invite.String())
			m.beginChat("--offline").wantReply(first.want)

			m.run("join", second.invite.String())
			m.beginChat("--offline").fail("--join " + firstID)
			m.beginChat().wantReply(second.want)
			m.run("rm", "--withdrawn")
			m.beginChat("--offline", "--join", firstID).wantReply(first.want)
			m.beginChat("--offline").wantReply(second.want)
			wantWords(t, m.run("swarms"), firstID, second.invite.Root.String()+" (current)", model)

			m.run("join", "--offline", firstID)
			m.beginChat().wantReply(first.want)
		})
	}
}

func TestRemovingAModelLeavesAnotherSwarmsCopyOfIt(t *testing.T) {
	t.Parallel()
	first := newSwarm(t)
	second := newSwarmOf(t, first.file)
	m := first.volunteer()
	m.run("pull", "--all", model)
	m.run("rm", "--join", second.invite.String(), model)
	m.beginChat("--offline").wantReply(first.want)
}

// flatten lays a data folder out as Kestrel did when a machine had only one swarm.
func flatten(t *testing.T, data string) {
	t.Helper()
	chatter := filepath.Join(data, "chatter")
	files, err := filepath.Glob(filepath.Join(chatter, "swarms", "*", "*"))
	check(t, err)
	for _, path := range files {
		check(t, os.Rename(path, filepath.Join(chatter, filepath.Base(path))))
	}
	check(t, os.RemoveAll(filepath.Join(chatter, "swarms")))
	check(t, os.RemoveAll(filepath.Join(data, "joined")))
}
