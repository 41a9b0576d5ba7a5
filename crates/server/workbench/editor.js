// The SQL editor.
import { EditorView, HighlightStyle, PostgreSQL, SQLDialect, html, keymap, minimalSetup } from "./vendor/libraries.js";
import { syntaxHighlighting, tags, useEffect, useRef } from "./vendor/libraries.js";

// PostgreSQL's own list has hundreds of words that make good column names.
const KEYWORDS = `all allow and as between by capture case compare create delete describe distinct drop else end explain
  from group having if in insert into is join left like limit not null on or order scenario seek select set show so step stepwise sweep that to
  then union update using values what when where why with`;

const dialect = SQLDialect.define({
  ...PostgreSQL.spec,
  keywords: KEYWORDS.replace(/\s+/g, " "),
  types: "",
  builtin: "",
});
const colours = HighlightStyle.define([
  { tag: tags.keyword, color: "#a5b4fc" },
  { tag: tags.string, color: "#6ee7b7" },
  { tag: tags.number, color: "#fcd34d" },
  { tag: tags.comment, color: "#94a3b8" },
]);

export function Editor({ text, onEdit, onRun }) {
  const [parent, view, latest] = [useRef(), useRef(), useRef()];
  latest.current = { text, onEdit, onRun };
  useEffect(() => {
    const extensions = [
      keymap.of([{ key: "Mod-Enter", run: () => (latest.current.onRun(), true) }]),
      minimalSetup,
      dialect.language,
      syntaxHighlighting(colours),
      EditorView.lineWrapping,
      EditorView.theme({}, { dark: true }),
      EditorView.contentAttributes.of({ "aria-label": "SQL" }),
      EditorView.updateListener.of(({ docChanged, state }) => {
        if (docChanged && state.doc.toString() !== latest.current.text) latest.current.onEdit(state.doc.toString());
      }),
    ];
    view.current = new EditorView({ parent: parent.current, extensions });
    return () => view.current.destroy();
  }, []);
  useEffect(() => {
    const [{ doc }, insert] = [view.current.state, latest.current.text];
    if (doc.toString() !== insert) view.current.dispatch({ changes: { from: 0, to: doc.length, insert } });
  }, [text]);
  return html`<div class="editor" ref=${parent}></div>`;
}
