package chatter

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// rememberedReplies is how many of the latest replies are remembered with the version of the model that gave them.
const rememberedReplies = 4096

// conversations remembers which version of a model gave each recent reply, so that the next turn gets the same
// version. Chat programs send no id for a conversation, so it is recognised by its earlier messages. It is safe for
// concurrent use.
type conversations struct {
	mu sync.Mutex
	// replies lists the remembered replies, oldest first.
	replies []pastReply
}

type pastReply struct {
	// digest is the hash of the conversation up to and including the reply.
	digest  [sha256.Size]byte
	version *manifest.Manifest
}

// remember records which version of the model gave a reply.
func (c *conversations) remember(model string, asked []engine.Message, reply string, version *manifest.Manifest) {
	past := pastReply{digest(model, asked, reply), version}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.replies = append(c.replies[max(0, len(c.replies)+1-rememberedReplies):], past)
}

// version returns the version that gave the last reply among the messages, if that is known.
func (c *conversations) version(model string, messages []engine.Message) (*manifest.Manifest, bool) {
	last := len(messages) - 1
	for last >= 0 && messages[last].Role != "assistant" {
		last--
	}
	if last < 0 {
		return nil, false
	}
	want := digest(model, messages[:last], messages[last].Content)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, past := range slices.Backward(c.replies) {
		if past.digest == want {
			return past.version, true
		}
	}
	return nil, false
}

// digest returns a hash that identifies a conversation. It ignores what chat programs change between turns: system
// messages, and white space around a text.
func digest(model string, asked []engine.Message, reply string) [sha256.Size]byte {
	h := sha256.New()
	fmt.Fprintf(h, "%q", model)
	for _, m := range asked {
		if m.Role == "user" {
			fmt.Fprintf(h, "%q", strings.TrimSpace(m.Content))
		}
	}
	fmt.Fprintf(h, "%q", strings.TrimSpace(reply))
	return [sha256.Size]byte(h.Sum(nil))
}
