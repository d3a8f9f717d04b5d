package dialect

import "strings"

// RankingPrompt puts a query and a document into a reranker's template. Like the messages of a chat, neither can spell a token
// that marks a turn or reasoning.
func (t *Template) RankingPrompt(template, query, document string) string {
	quote := t.newQuoter("<think>", "</think>").text
	return t.special.onlyNeeded(strings.NewReplacer("{query}", quote(query), "{document}", quote(document)).Replace(template))
}
