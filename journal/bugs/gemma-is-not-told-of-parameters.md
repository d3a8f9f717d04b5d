# Gemma 4 was not told of some of a tool's parameters

**Fixed.**

**Found by** rendering schemas such as agents and pydantic send with Gemma's real template, and reading the prompts.

**How it showed.** A parameter named `description` or `type` was listed as required, but never declared. One behind `$ref` or `anyOf` was declared with an empty type, and none of its fields or values. The model could only guess those arguments, and nothing said so.

**Cause.** The template translates a schema into the family's own notation. It skips a property whose name is also a keyword, and knows only plain types. The copy that comes with llama.cpp does the same.

**Fix.** If a schema has such a part, all of it follows the tool's description, as JSON. Rewriting the schema into the notation was rejected, since a property cannot be renamed.

**Cost.** Such a tool's parameters take about twice as many tokens. No trained Gemma has been tried. The test is `TestGemmaIsToldOfEveryParameterOnce`.
