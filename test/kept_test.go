package test

import (
	"strconv"
	"testing"
)

func TestACacheThatIsTooSmallForAKeptModelIsRefusedHoweverItIsSet(t *testing.T) {
	t.Parallel()
	half := strconv.Itoa(modelBytes / 2)
	chatter := newSwarm(t).volunteer()
	chatter.run("pull", "--all", model)
	chatter.begin("config", "cache", half).fail("too small", "kestrel rm")
	chatter.begin("run", "--cache", half, model, "hello").fail("too small", "kestrel rm")
	chatter.daemon("serve")
	chatter.begin("config", "cache", half).fail("too small", "kestrel rm")
	wantWords(t, chatter.run("list"), "(100.0%), kept")

	chatter.run("rm", model)
	chatter.run("config", "cache", half)
}
