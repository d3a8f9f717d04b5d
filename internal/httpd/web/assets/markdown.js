// This module renders a model's Markdown as HTML elements. The text is untrusted, since a prompt can make a model write
// anything.

import highlighter from "./lib/highlight.js";
import { Marked } from "./lib/marked.js";
import purifier from "./lib/purify.js";
import { copyButton, element } from "./page.js";

// cellsIn counts the cells in a table's row, without the bars at its ends, or any that are escaped.
const cellsIn = (row) => row.replace(/\\./g, "x").trim().replace(/^\||\|$/g, "").split("|").length;

// These match TeX between its usual marks. Kestrel does not typeset it, so it must show as the model wrote it. Dollars with
// spaces inside them may be prices, unless some TeX stands between them.
const display = /^ {0,3}(?:\\\[[^`]+?\\\]|\$\$[^`]+?\$\$)(?=[ \t]*(?:\n|$))/;
const formulaStart = /\n {0,3}(?:\\\[|\$\$)[ \t]*\n/;
const formula = /^(?:\\\([^`]+?\\\)|\\\[[^`]+?\\\]|\$\$[^`]+?\$\$|\$(?:[^\s$`](?:[^\n$`]*[^\s$`])?|(?=[^\n$]*[\\{])[^\n$`]+)\$(?!\d))/;

// operator matches asterisks and tildes between two operands, as in 3*4, 2**8 and 20~25.
const operator = /(?<=[\p{N}A-Za-z\p{sc=Greek}%°)\]])(?:\*(?=[\p{N}A-Za-z\p{sc=Greek}(√]|[-.]\d)|(?:\*\*|~~)(?=\d))/gu;
// plainSign matches a lone tilde, which means "about" or "to", and a backslash that escapes nothing in ordinary Markdown.
const plainSign = /^~(?!~)|^\\(?=[\\{}()[\],;!%&])/;

const asText = ({ raw }) => element("span", raw).innerHTML;

// literals keep the characters that Markdown would take from formulas, sums, ranges and paths.
const literals = [{
  name: "display",
  level: "block",
  start: (source) => source.match(formulaStart)?.index,
  tokenizer(source) {
    const [raw] = display.exec(source) ?? [];
    return raw && { type: "display", raw };
  },
  renderer: (token) => `<p class="plain">${asText(token).trimEnd()}</p>`,
}, {
  name: "literal",
  level: "inline",
  start: (source) => source.match(/[$\\]/)?.index,
  tokenizer(source, tokens) {
    const before = tokens.at(-1)?.raw.at(-1) ?? " ";
    const between = [...(before + source.slice(0, 4)).matchAll(operator)].find(({ index }) => index === 1);
    const inPath = /^[A-Za-z]\\\./.test(before + source.slice(0, 2)) ? ["\\"] : null;
    const [raw] = formula.exec(source) ?? between ?? inPath ?? plainSign.exec(source) ?? [];
    return raw && { type: "literal", raw };
  },
  renderer: asText,
}];

const markdown = new Marked({
  breaks: true,
  extensions: literals,
  // An operator does not close an emphasis either.
  hooks: { emStrongMask: (source) => source.replace(operator, (signs) => "a".repeat(signs.length)) },
  // HTML and link definitions are never recognised, so they are shown as the text that the model wrote.
  tokenizer: {
    html() {},
    tag() {},
    def() {},
    // A line of a formula may be only "=" or "-", which does not make a heading of what is above it.
    lheading(source) { return formulaStart.test(this.rules.block.lheading.exec(source)?.[0] ?? "") ? undefined : false; },
    // Nor is a link to a bare number, as in f[1](2).
    link(source) { return /^\[[^\]]*\]\([\d\s,.+-]*\)/.test(source) ? undefined : false; },
    // A table leaves out a row's surplus cells, so one that has any is shown as text. To return false lets it be a table.
    table(source) {
      const [header, , ...rows] = this.rules.block.table.exec(source)?.[0].split("\n") ?? [];
      return rows.some((row) => cellsIn(row) > cellsIn(header)) ? undefined : false;
    },
  },
  renderer: {
    // An image is shown as a link, because loading it could leak the conversation to the image's server.
    image(token) { return this.link({ ...token, tokens: [{ type: "text", text: token.text || token.href }] }); },
    // A list shows the numbers that the model wrote, and does not count for itself.
    listitem(item) {
      const number = item.raw.match(/^\s*(\d+)/)?.[1];
      return `<li${number ? ` value="${number}"` : ""}>${this.parser.parse(item.tokens)}</li>\n`;
    },
    checkbox: ({ checked }) => (checked ? "☑ " : "☐ "),
  },
});

const allowed = {
  ALLOWED_TAGS: "p br hr h1 h2 h3 h4 h5 h6 em strong del a code pre blockquote ul ol li table thead tbody tr th td".split(" "),
  ALLOWED_ATTR: ["href", "title", "start", "value", "align", "class"],
  RETURN_DOM_FRAGMENT: true,
};

// render shows as plain text what cannot be rendered, such as quotations nested deeper than the stack.
export function render(text) {
  try {
    return renderMarkdown(text);
  } catch {
    return element("p", text, "plain");
  }
}

function renderMarkdown(text) {
  const fragment = purifier.sanitize(markdown.parse(text), allowed);
  for (const link of fragment.querySelectorAll("a")) Object.assign(link, { target: "_blank", rel: "noreferrer" });
  for (const code of fragment.querySelectorAll("pre > code")) decorate(code);
  return fragment;
}

function decorate(code) {
  const language = code.className.replace("language-", "");
  const source = code.textContent;
  const pre = code.parentElement;
  if (highlighter.getLanguage(language)) code.innerHTML = highlighter.highlight(source, { language }).value;
  const caption = element("figcaption", language);
  caption.append(copyButton(source));
  const figure = element("figure", "", "code");
  pre.replaceWith(figure);
  figure.append(caption, pre);
}
