// This module renders a model's Markdown as HTML elements. The text is untrusted, since a prompt can make a model write
// anything.

import highlighter from "./lib/highlight.js";
import { Marked } from "./lib/marked.js";
import purifier from "./lib/purify.js";
import { copyButton, element } from "./page.js";

// cellsIn counts the cells in a table's row, without the bars at its ends, or any that are escaped.
const cellsIn = (row) => row.replace(/\\./g, "x").trim().replace(/^\||\|$/g, "").split("|").length;

// formula matches TeX between its usual marks. Kestrel does not typeset it, so it must show as the model wrote it.
const formula = /^(?:\\\([^`]+?\\\)|\\\[[^`]+?\\\]|\$\$[^`]+?\$\$|\$[^\s$`](?:[^\n$`]*[^\s$`])?\$(?!\d))/;

// literal keeps the characters that Markdown would take from formulas, sums, ranges and paths.
const literal = {
  name: "literal",
  level: "inline",
  start: (source) => source.match(/[$\\]/)?.index,
  tokenizer(source, tokens) {
    const followsOperand = /[A-Za-z0-9)\]]$/.test(tokens.at(-1)?.raw ?? "");
    const operator = followsOperand ? /^(?:\*+|~+)/ : /^~(?!~)/;
    const needlessEscape = /^\\(?=[\\{}()[\],;!%&])/;
    const [raw] = formula.exec(source) ?? operator.exec(source) ?? needlessEscape.exec(source) ?? [];
    return raw && { type: "literal", raw };
  },
  renderer: ({ raw }) => element("span", raw).innerHTML,
};

const markdown = new Marked({
  breaks: true,
  extensions: [literal],
  // HTML and link definitions are never recognised, so they are shown as the text that the model wrote.
  tokenizer: {
    html() {},
    tag() {},
    def() {},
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
