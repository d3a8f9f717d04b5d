package grammar

// This file rewrites the parts of a pattern that Go's libraries would refuse, or would take to mean
// something else than the pattern's writer does.

import (
	"cmp"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"
)

// These are the members of classes of characters. The properties of emoji are those of Unicode 17.
const (
	unicodeWord = `\p{L}\p{M}\p{Nd}\p{Pc}`
	// commonSpace has the spaces of both JavaScript and pydantic. It ends with a range, so that a hyphen after it begins none.
	commonSpace = " \u00A0\u1680\u2028\u2029\u202F\u205F\u3000\t-\r\u2000-\u200A"

	regionalIndicator = "\U0001F1E6-\U0001F1FF"
	emojiComponent    = "\u0023\u002A\u0030-\u0039\u200D\u20E3\uFE0F\U0001F1E6-\U0001F1FF\U0001F3FB-\U0001F3FF\U0001F9B0-\U0001F9B3" +
		"\U000E0020-\U000E007F"
	extendedPictographic = "\u00A9\u00AE\u203C\u2049\u2122\u2139\u2194-\u2199\u21A9-\u21AA\u231A-\u231B\u2328\u23CF\u23E9-\u23F3\u23F8-\u23FA\u24C2" +
		"\u25AA-\u25AB\u25B6\u25C0\u25FB-\u25FE\u2600-\u2604\u260E\u2611\u2614-\u2615\u2618\u261D\u2620\u2622-\u2623\u2626\u262A" +
		"\u262E-\u262F\u2638-\u263A\u2640\u2642\u2648-\u2653\u265F-\u2660\u2663\u2665-\u2666\u2668\u267B\u267E-\u267F\u2692-\u2697" +
		"\u2699\u269B-\u269C\u26A0-\u26A1\u26A7\u26AA-\u26AB\u26B0-\u26B1\u26BD-\u26BE\u26C4-\u26C5\u26C8\u26CE-\u26CF\u26D1" +
		"\u26D3-\u26D4\u26E9-\u26EA\u26F0-\u26F5\u26F7-\u26FA\u26FD\u2702\u2705\u2708-\u270D\u270F\u2712\u2714\u2716\u271D\u2721\u2728" +
		"\u2733-\u2734\u2744\u2747\u274C\u274E\u2753-\u2755\u2757\u2763-\u2764\u2795-\u2797\u27A1\u27B0\u27BF\u2934-\u2935" +
		"\u2B05-\u2B07\u2B1B-\u2B1C\u2B50\u2B55\u3030\u303D\u3297\u3299\U0001F004\U0001F02C-\U0001F02F\U0001F094-\U0001F09F" +
		"\U0001F0AF-\U0001F0B0\U0001F0C0\U0001F0CF-\U0001F0D0\U0001F0F6-\U0001F0FF\U0001F170-\U0001F171\U0001F17E-\U0001F17F\U0001F18E" +
		"\U0001F191-\U0001F19A\U0001F1AE-\U0001F1E5\U0001F201-\U0001F20F\U0001F21A\U0001F22F\U0001F232-\U0001F23A\U0001F23C-\U0001F23F" +
		"\U0001F249-\U0001F25F\U0001F266-\U0001F321\U0001F324-\U0001F393\U0001F396-\U0001F397\U0001F399-\U0001F39B" +
		"\U0001F39E-\U0001F3F0\U0001F3F3-\U0001F3F5\U0001F3F7-\U0001F3FA\U0001F400-\U0001F4FD\U0001F4FF-\U0001F53D" +
		"\U0001F549-\U0001F54E\U0001F550-\U0001F567\U0001F56F-\U0001F570\U0001F573-\U0001F57A\U0001F587\U0001F58A-\U0001F58D\U0001F590" +
		"\U0001F595-\U0001F596\U0001F5A4-\U0001F5A5\U0001F5A8\U0001F5B1-\U0001F5B2\U0001F5BC\U0001F5C2-\U0001F5C4\U0001F5D1-\U0001F5D3" +
		"\U0001F5DC-\U0001F5DE\U0001F5E1\U0001F5E3\U0001F5E8\U0001F5EF\U0001F5F3\U0001F5FA-\U0001F64F\U0001F680-\U0001F6C5" +
		"\U0001F6CB-\U0001F6D2\U0001F6D5-\U0001F6E5\U0001F6E9\U0001F6EB-\U0001F6F0\U0001F6F3-\U0001F6FF\U0001F7DA-\U0001F7FF" +
		"\U0001F80C-\U0001F80F\U0001F848-\U0001F84F\U0001F85A-\U0001F85F\U0001F888-\U0001F88F\U0001F8AE-\U0001F8AF" +
		"\U0001F8BC-\U0001F8BF\U0001F8C2-\U0001F8CF\U0001F8D9-\U0001F8FF\U0001F90C-\U0001F93A\U0001F93C-\U0001F945" +
		"\U0001F947-\U0001F9FF\U0001FA58-\U0001FA5F\U0001FA6E-\U0001FAFF\U0001FC00-\U0001FFFD"
)

var (
	classEscape = regexp.MustCompile(`(?s)\\p\{\w+\}|\\.`)
	// escapeInClass matches an escape, together with any hyphen before it.
	escapeInClass = regexp.MustCompile(`-?(` + classEscape.String() + `)`)
	// patternPart matches the part with which a pattern begins: a class, an escape, or one character. As in
	// most dialects, a class may begin with a closing bracket.
	patternPart = regexp.MustCompile(`(?s)^(\[\^?\]?(\[:\^?\w+:\]|\\.|[^\]\\])*\]|` + classEscape.String() + `|.)`)
	// dotAllFlag matches the flag by which a dot is any character.
	dotAllFlag = regexp.MustCompile(`\(\?[a-z]*s[a-z-]*[:)]`)
	// bracketClass matches the start of a pattern such as [^]] or [^][], which would make no sense in JavaScript.
	bracketClass = regexp.MustCompile(`(?s)^\[\^\](\\.|[^\[\]\\])*\[?\]`)
)

// spellOut returns a pattern that means the same as one of the schema's, in plainer terms.
func (s *Schema) spellOut(pattern string) string {
	var plain strings.Builder
	// JavaScript's dot matches none of four line breaks. Go's and pydantic's match all but the line feed.
	spellsOutDots := !s.byPydantic && !dotAllFlag.MatchString(pattern)
	for pattern != "" {
		if strings.HasPrefix(pattern, "[^]") && !s.byPydantic && !bracketClass.MatchString(pattern) {
			// In JavaScript this is any character.
			pattern = `[\s\S]` + pattern[len("[^]"):]
		}
		part := patternPart.FindString(pattern)
		pattern = pattern[len(part):]
		if members := s.membersOfEscape(part); members != "" {
			part = "[" + members + "]"
		} else if part == "." && spellsOutDots {
			part = "[^\n\r\u2028\u2029]"
		} else if part[0] == '[' {
			part = escapeInClass.ReplaceAllStringFunc(part, s.spellOutInClass)
		}
		plain.WriteString(part)
	}
	return plain.String()
}

// spellOutInClass rewrites a match of escapeInClass. A class cannot end a range, so a hyphen before one must not begin a range
// with its first member.
func (s *Schema) spellOutInClass(text string) string {
	escape, hasHyphen := strings.CutPrefix(text, "-")
	members := s.membersOfEscape(escape)
	if members != "" && hasHyphen {
		return `\-` + members
	}
	return cmp.Or(members, text)
}

// spellOutBoundaries rewrites \b and \B in a pattern of pydantic's, whose words have the letters of every script. The result
// looks ahead and behind.
func (s *Schema) spellOutBoundaries(pattern string) string {
	if !s.byPydantic {
		return pattern
	}
	const word = "[" + unicodeWord + "]"
	boundaries := map[string]string{
		`\b`: "(?:(?<=" + word + ")(?!" + word + ")|(?<!" + word + ")(?=" + word + "))",
		`\B`: "(?:(?<=" + word + ")(?=" + word + ")|(?<!" + word + ")(?!" + word + "))",
	}
	var plain strings.Builder
	for pattern != "" {
		part := patternPart.FindString(pattern)
		pattern = pattern[len(part):]
		plain.WriteString(cmp.Or(boundaries[part], part))
	}
	return plain.String()
}

// membersOfEscape returns what an escape stands for within a class, or "" if it needs no rewriting.
func (s *Schema) membersOfEscape(escape string) string {
	// JSON Schema's patterns are JavaScript's, in which \w and \d are only ASCII.
	classes := map[string]string{`\s`: "\uFEFF" + commonSpace}
	if s.byPydantic {
		classes = map[string]string{`\s`: "\u0085" + commonSpace, `\w`: unicodeWord, `\d`: `\p{Nd}`}
	}
	if members := classes[strings.ToLower(escape)]; members != "" {
		if isNegated := classes[escape] == ""; isNegated {
			return outside(members)
		}
		return members
	}
	return map[string]string{
		`\p{Regional_Indicator}`: regionalIndicator, `\p{Emoji_Component}`: emojiComponent, `\p{Extended_Pictographic}`: extendedPictographic,
	}[escape]
}

// outside returns the ranges of the characters that are not among some, as the members of a class.
func outside(some string) string {
	class, _ := syntax.Parse("[^"+some+"]", syntax.Perl) // The class is valid.
	var members strings.Builder
	for i, r := range class.Rune {
		if i%2 == 1 {
			members.WriteByte('-')
		}
		if r < utf8.RuneSelf {
			fmt.Fprintf(&members, `\x%02X`, r)
		} else {
			members.WriteRune(r)
		}
	}
	return members.String()
}

// areByPydantic reports whether pydantic has written the value of the keyword "properties". It gives each
// property a title that it makes from the name, and sorts the property's keywords, which people do not.
func areByPydantic(raw []byte) bool {
	properties, _ := membersOf(raw)
	return slices.ContainsFunc(properties, func(property member) bool {
		keywords, _ := membersOf(property.value)
		isMadeUpTitle := func(keyword member) bool {
			title, _ := unquote(keyword.value)
			return keyword.name == "title" && strings.EqualFold(title, strings.ReplaceAll(property.name, "_", " "))
		}
		isSorted := slices.IsSortedFunc(keywords, func(a, b member) int { return cmp.Compare(a.name, b.name) })
		return len(keywords) > 2 && isSorted && slices.ContainsFunc(keywords, isMadeUpTitle)
	})
}
