package openai

import (
	"net/http"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

const storedResponses = 64

// A store keeps the latest responses in memory, since clients refer to earlier responses by id instead of sending them
// again.
type store struct {
	mu sync.Mutex
	// recent holds up to storedResponses responses, oldest first.
	recent []stored
}

type stored struct {
	id string
	// input is the whole conversation before this response, and output is the response so far.
	input, output []item
}

// put stores a response as the latest, in place of any earlier state of it.
func (s *store) put(response stored) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent = slices.DeleteFunc(s.recent, func(r stored) bool { return r.id == response.id })
	s.recent = append(s.recent[max(0, len(s.recent)+1-storedResponses):], response)
}

// expand returns a request's whole conversation: that of the previous response, if one is named, followed by the input. It
// replaces each item_reference with the stored item. The whole is held to the limit on the size of a request.
func (s *store) expand(previous string, in input) (items []item, _ error) {
	s.mu.Lock()
	recent := slices.Clone(s.recent)
	s.mu.Unlock()
	if previous != "" {
		i := slices.IndexFunc(recent, func(r stored) bool { return r.id == previous })
		if i < 0 {
			return nil, forgotten(previous)
		}
		items = slices.Concat(recent[i].input, recent[i].output)
	}
	referred := referredTo(in, recent)
	for _, it := range in {
		if it.Type == itemReference {
			if referred[it.ID] == nil {
				return nil, forgotten(it.ID)
			}
			it = *referred[it.ID]
		}
		items = append(items, it)
	}
	size := 0
	for _, it := range items {
		if size += it.size(); size > api.MaxRequestBytes {
			return nil, api.Fail(http.StatusRequestEntityTooLarge, "too_large",
				"the request is too large with the items that it refers to; the limit is %d bytes", api.MaxRequestBytes)
		}
	}
	return items, nil
}

// referredTo returns the stored item of output for each id that the input refers to, or nil where there is none.
func referredTo(in input, recent []stored) map[string]*item {
	referred := make(map[string]*item)
	for _, it := range in {
		if it.Type == itemReference && it.ID != "" {
			referred[it.ID] = nil
		}
	}
	for _, r := range recent {
		for _, items := range [][]item{r.input, r.output} {
			for i, it := range items {
				if _, wanted := referred[it.ID]; wanted && it.isOutput {
					referred[it.ID] = &items[i]
				}
			}
		}
	}
	return referred
}

func forgotten(id string) error {
	return api.Fail(http.StatusNotFound, "previous_response_not_found",
		"%.60q is not among the last %d responses since Kestrel started; send the whole conversation instead of its id", id, storedResponses)
}
