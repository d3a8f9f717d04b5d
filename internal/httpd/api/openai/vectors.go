package openai

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// embed serves /v1/embeddings.
func (s *server) embed(c *api.Conn) error {
	var r struct {
		Model      string          `json:"model"`
		Input      json.RawMessage `json:"input"`
		Format     string          `json:"encoding_format"`
		Dimensions int             `json:"dimensions"`
	}
	if err := c.Read(&r, "user"); err != nil {
		return err
	}
	var inputs api.Strings
	if json.Unmarshal(r.Input, &inputs) != nil {
		// Clients that send tokens make them with OpenAI's vocabulary, in which the numbers mean other words.
		return engine.Refuse("the field input must be a text or a list of texts, and not tokens; in LangChain, set check_embedding_ctx_length=False")
	}
	if !slices.Contains([]string{"", "float", "base64"}, r.Format) {
		return engine.Refuse("encoding_format must be float or base64")
	}
	vectors, reply, err := c.Embeddings(s.backend, api.Turn{Model: r.Model, Request: engine.Request{Texts: &engine.Texts{Inputs: inputs}}}, r.Dimensions)
	if err != nil {
		return err
	}
	var data []api.Object
	for i, vector := range vectors {
		var embedding any = vector
		if r.Format == "base64" {
			// JSON has bytes in base64. Appending floats cannot fail.
			embedding, _ = binary.Append(nil, binary.LittleEndian, vector)
		}
		data = append(data, api.Object{"object": "embedding", "index": i, "embedding": embedding})
	}
	c.JSON(c.WithModel(api.Object{"object": "list", "data": data, "usage": usageOfTexts(reply)}, r.Model))
	return nil
}

// rerank serves /v1/rerank, in the form that llama-server, Jina and Cohere share.
func (s *server) rerank(c *api.Conn) error {
	var r struct {
		Model           string   `json:"model"`
		Query           string   `json:"query"`
		Documents       []string `json:"documents"`
		TopN            int      `json:"top_n"`
		ReturnDocuments bool     `json:"return_documents"`
	}
	if err := c.Read(&r); err != nil {
		return err
	}
	if r.Query == "" || r.TopN < 0 {
		return engine.Refuse("the request needs a query, and top_n cannot be negative")
	}
	scores, reply, err := c.Vectors(s.backend, api.Turn{Model: r.Model, Request: engine.Request{Texts: &engine.Texts{Inputs: r.Documents, Query: r.Query}}})
	if err != nil {
		return err
	}
	order := make([]int, len(scores))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(scores[b][0], scores[a][0]) })
	var results []api.Object
	for _, i := range order[:min(cmp.Or(r.TopN, len(order)), len(order))] {
		result := api.Object{"index": i, "relevance_score": scores[i][0]}
		if r.ReturnDocuments {
			result["document"] = api.Object{"text": r.Documents[i]}
		}
		results = append(results, result)
	}
	c.JSON(c.WithModel(api.Object{"object": "list", "results": results, "usage": usageOfTexts(reply)}, r.Model))
	return nil
}

func usageOfTexts(reply api.Reply) api.Object {
	return api.Object{"prompt_tokens": reply.PromptTokens, "total_tokens": reply.PromptTokens}
}
