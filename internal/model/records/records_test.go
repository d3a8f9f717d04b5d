package records

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
)

// Folders sign, are restored, hear from one another and declare thefts at random. A node then gets what they had, in any order.
func TestAnyOrderAndAnyRepetitionGiveTheSameState(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		sets := []Set{{}}
		pick := func() Set { return sets[random.IntN(len(sets))] }
		for step := range 40 {
			key := fmt.Sprint("key", random.IntN(3))
			switch kind := random.IntN(10); {
			case kind == 0:
				sets = append(sets, pick().WithTheft(key))
			case kind < 3:
				sets = append(sets, Union(pick(), pick()))
			default:
				value := []string{"", "a", "b"}[random.IntN(3)]
				sets = append(sets, pick().With(Record{Subject: fmt.Sprint(random.IntN(4)), Value: value, Restricts: value == "", Signer: key, Nonce: fmt.Sprint(step)}))
			}
		}
		var first map[string]string
		for range 4 {
			var node Set
			for _, i := range random.Perm(len(sets)) {
				node = Union(Union(pick(), node), sets[i])
			}
			if first == nil {
				first = node.State()
			} else if !maps.Equal(first, node.State()) {
				t.Fatalf("seed %d: one order gives %v, and another %v", seed, first, node.State())
			}
		}
	}
}

func TestABanThatWasLiftedAndMadeAgainOutlastsAStaleLift(t *testing.T) {
	ban := func(nonce string) Record { return Record{Subject: "x", Value: "banned", Restricts: true, Nonce: nonce} }
	backup := Set{}.With(ban("1"))
	swarm := backup.With(Record{Subject: "x", Nonce: "2"}).With(ban("3"))
	if got := Union(swarm, backup.With(Record{Subject: "x", Nonce: "4"})).State()["x"]; got != "banned" {
		t.Fatalf("got %q", got)
	}
}
