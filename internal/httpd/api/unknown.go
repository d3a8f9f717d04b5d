package api

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Clients gain fields faster than any list of them. So a field that Kestrel does not know is ignored if its value or its name shows
// that it cannot change a reply. Any other could be a setting or some content, and is refused wherever it stands.

// bookkeeping matches the names of fields that say how a server should route, bill, cache or log a request.
var bookkeeping = regexp.MustCompile(`^(_|x_)|^(user|tags|headers|priority|timeout|timestamp|created_at|provider_specific_fields)$|` +
	`(^|_)(cache|caching|metadata|billing|tier|geo|region|timeout|trace|tracing|telemetry|diagnostics|betas?|headers)(_|$)|` +
	`(^|_)(request|session|user|profile|client|workspace|project|organization|turn)_id$`)

// offByDefault matches the names of the switches that ask for nothing when they are false: those that other servers are known to
// have off, and those that are named for a departure from the usual. Any other may turn off something that Kestrel does.
var offByDefault = regexp.MustCompile(`^(disable|no|ignore|force|exclude|return|debug)_|^(echo|background|logprobs|stream|streaming|store|` +
	`raw|strict|verbose|debug|details|partial|prefix|watermark|safe_prompt|enable_search|use_beam_search|early_stopping|drop_params|` +
	`continue_final_message|include_stop_str_in_output|include_usage|post_sampling_probs|penalize_(newline|nl)|grammar_lazy|` +
	`backend_sampling|logits_all|vocab_only|embedding_only|is_error|defer_loading)$`)

// cachePrecision matches the names of other servers' settings for the precision of a context, which look like bookkeeping.
var cachePrecision = regexp.MustCompile(`cache_(d?type|quant|bits|mode)`)

// checkUnknown returns an error unless a field that its object lacks can be ignored. The object has the fields known.
func checkUnknown(name, value string, known []string) error {
	if asksForNothing(name, value) {
		return nil
	}
	plain := plainName(name)
	for _, other := range known {
		if isNearMiss(plain, plainName(other)) {
			return fmt.Errorf("the field %.60s is not supported; did you mean %s?", name, other)
		}
	}
	snake := snakeCase(name)
	isOff := value == "false" && offByDefault.MatchString(snake)
	if isOff || (bookkeeping.MatchString(snake) && !cachePrecision.MatchString(snake)) {
		return nil
	}
	return fmt.Errorf("the field %.60s is not supported; leave it out of the request", name)
}

// asksForNothing reports whether an unsupported field has a JSON value that turns its feature off. Many clients send such
// values in every request.
func asksForNothing(field, value string) bool {
	off := map[string]string{
		"n": "1", "best_of": "1", "repetition_penalty": "1", "tfs_z": "1",
		"top_logprobs": "0", "mirostat": "0", "dry_multiplier": "0", "xtc_probability": "0", "dynatemp_range": "0",
		"modalities": `["text"]`, "function_call": `"none"`, "verbosity": `"medium"`, "tool_choice": `"auto"`, "mode": `"standard"`,
	}
	if field == "web_search_options" { // Even an empty object turns the search on.
		return value == "null"
	}
	return value == off[field] || slices.Contains([]string{"null", "[]", "{}", `""`}, value)
}

var wordStart = regexp.MustCompile(`([a-z])([A-Z])`)

func snakeCase(name string) string {
	return strings.ToLower(wordStart.ReplaceAllString(strings.ReplaceAll(name, "-", "_"), "${1}_$2"))
}

// plainName returns a name without its case and its separators.
func plainName(name string) string {
	return strings.ToLower(strings.ReplaceAll(strings.ReplaceAll(name, "_", ""), "-", ""))
}

// isNearMiss reports whether two names are the same, but for one letter that is added, left out, changed or swapped with the next.
// Very short names must be equal.
func isNearMiss(a, b string) bool {
	const minLetters = 4
	if a == b || min(len(a), len(b)) < minLetters {
		return a == b
	}
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for a != "" && b != "" && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	isSwap := len(a) == 2 && len(b) == 2 && a[0] == b[1] && a[1] == b[0]
	return isSwap || max(len(a), len(b)) <= 1
}
