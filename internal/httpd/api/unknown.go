package api

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Clients gain fields faster than any list of them. So a field that Kestrel does not know is ignored if its value or its name shows
// that it cannot change a reply. Any other could be a setting or some content, and is refused wherever it stands.

// bookkeeping matches the fields by which other servers route, bill, cache or log a request, by their whole names or their last
// words. A name that only has one of those words may be a setting, as cache_type_k is.
var bookkeeping = regexp.MustCompile(`^(_|x_)|^(user|tags|priority|timestamp|created_at|provider_specific_fields|diagnostics|` +
	`(\w+_)?(headers|metadata(_passthrough)?|timeout(_ms|_s|_seconds)?)|` +
	`service_tier|inference_geo|((aws|vertex)_)?region(_name)?|trace|tracing|(experimental_)?telemetry|(anthropic_)?betas?|billing|` +
	`cache|caching|(use|no|disable)_cache|n_cache_reuse|(\w+_)?cache_(control|prompt|salt|key|ttl|point|breakpoint|reference)|prompt_cache_\w+|` +
	`(\w+_)?(request|session|user|profile|client|workspace|project|organization|turn|trace)_id)$`)

// container matches the names of the fields that only hold further fields, and so ask for nothing as an empty object. Any other
// may be a schema, or turn a feature on by being there.
var container = regexp.MustCompile(`(^|_)(kwargs|x?args|extra|extras|body|query|config|configs|settings|bias|provider|variables)$|^(extra|model|provider)_|^(options|params|parameters|arguments|function_call|audio|annotations|container)$`)

// demandsWhenEmpty lists other servers' settings for which an empty list or text is a choice, and not their default.
var demandsWhenEmpty = []string{"samplers", "allowed_token_ids", "guided_choice", "guided_regex"}

// offByDefault matches the names of the switches that ask for nothing when they are false: those that other servers are known to
// have off, and those that are named for a departure from the usual. Any other may turn off something that Kestrel does.
var offByDefault = regexp.MustCompile(`^(disable|no|ignore|force|exclude|return|debug)_|^(echo|background|logprobs|stream|streaming|store|` +
	`raw|strict|verbose|debug|details|partial|prefix|watermark|safe_prompt|enable_search|use_beam_search|early_stopping|drop_params|` +
	`continue_final_message|include_stop_str_in_output|include_usage|post_sampling_probs|penalize_(newline|nl)|grammar_lazy|` +
	`backend_sampling|logits_all|vocab_only|embedding_only|is_error|defer_loading)$`)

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
	if isOff || bookkeeping.MatchString(snake) {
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
	switch value {
	case "{}":
		return container.MatchString(snakeCase(field))
	case "[]", `""`:
		return !slices.Contains(demandsWhenEmpty, field)
	}
	return value == "null" || value == off[field]
}

// IsMisspelling reports whether a name is most likely meant as one of some others.
func IsMisspelling(name string, of []string) bool {
	return slices.ContainsFunc(of, func(other string) bool { return isNearMiss(plainName(name), plainName(other)) })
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
