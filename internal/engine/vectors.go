package engine

import "github.com/kestrel-commons/kestrel/internal/model/gguf"

// Texts asks for a Vector for each of some texts, in their order, in place of a reply.
type Texts struct {
	Inputs []string
	// Query, unless it is empty, asks how well each input answers it. Otherwise each input is embedded.
	Query string `json:",omitempty"`
	// Truncate has the start of an input embedded, if the model cannot read all of it. Otherwise such an input is refused.
	Truncate bool `json:",omitempty"`
}

// A Vector is what a model makes of one text: its embedding, which is not normalised, or one score.
type Vector struct{ Values []float32 }

// CheckPurpose returns a *RequestError unless a model with the given purpose can answer the request.
func (r Request) CheckPurpose(has gguf.Purpose) error {
	wanted := gguf.Chat
	if r.Texts != nil {
		wanted = gguf.Embedding
		if r.Texts.Query != "" {
			wanted = gguf.Reranking
		}
	}
	if has == wanted {
		return nil
	}
	uses := map[gguf.Purpose]string{
		gguf.Chat: "chats", gguf.Embedding: "embeddings (/v1/embeddings)", gguf.Reranking: "reranking (/v1/rerank)", gguf.Projecting: "showing pictures to another",
	}
	return Refuse("this model is for %s, and not for %s; choose another", uses[has], uses[wanted])
}
