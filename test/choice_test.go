//go:build unix

package test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestADonorTakesOnlyTheModelsThatItsOwnerChooses(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	s.publishAs("other", 3)
	s.volunteer().begin("donate", "--disk", "1GB", "--mirror", model, "--except", model).fail("disagree")
	wanted := map[*daemon]string{
		s.donor(8, "--only", "other"):               "other",
		s.donor(8, "--except", model):               "other",
		s.donor(8, "--mirror", "--except", "other"): model,
	}
	s.await("each model is on the donors that want it", func(status wire.Status) bool {
		copies := make(map[string]int)
		for _, m := range status.Models {
			copies[m.Name] = m.MinCopies
		}
		return copies["other"] == 2 && copies[model] == 1 && status.Orders == 0
	})
	for d, name := range wanted {
		var list struct {
			Donated []struct {
				Name   string
				Slices int
			}
		}
		if err := json.Unmarshal([]byte(d.on.run("list", "--json")), &list); err != nil {
			t.Fatal(err)
		}
		listed := s.status().Models
		whole := listed[slices.IndexFunc(listed, func(m wire.ModelStatus) bool { return m.Name == name })].Slices
		if len(list.Donated) != 1 || list.Donated[0].Name != name || list.Donated[0].Slices != whole {
			t.Errorf("a donor that wants all %d slices of %s has %+v", whole, name, list.Donated)
		}
		wantWords(t, d.on.run("list"), "DONATED")
	}
}
