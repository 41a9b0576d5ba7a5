// The SQL editor, which also shows SQL that is only to be read.
import { quote } from "./sql.js";
import { EditorView, HighlightStyle, PostgreSQL, SQLDialect, html, keymap, minimalSetup } from "./vendor/libraries.js";
import { autocompletion, completeFromList, setDiagnostics, syntaxHighlighting, tags } from "./vendor/libraries.js";
import { useLayoutEffect, useRef } from "./vendor/libraries.js";

// PostgreSQL's own list has hundreds of words that make good column names.
const KEYWORDS = `all allow alter and as between by capture case compare copy create delete desc describe distinct drop else end explain
  from group having if in insert into is join left like limit not null on or order over refresh scenario seek select set show so step stepwise
  sweep table that to then union update using values what when where why with`;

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

function completions({ tables = [], captures = [], scenarios = [] } = {}) {
  const relations = [...tables, ...captures];
  return completeFromList([
    ...tables.map(({ relation }) => ({ label: relation, detail: "table", boost: 2 })),
    ...captures.map(({ relation }) => ({ label: relation, detail: "capture", boost: 2 })),
    ...scenarios.map(({ name }) => ({ label: quote(name), detail: "scenario" })),
    ...relations.flatMap(({ columns }) =>
      columns.map(({ name, type }) => ({ label: quote(name), detail: type, boost: 1 })),
    ),
    ...KEYWORDS.split(/\s+/).map((word) => ({ label: word.toUpperCase() })),
  ]);
}

/** Without `onEdit` it is read-only. An `error` with a position is underlined there. */
export function Editor({ label, text, catalog, error, onEdit, onRun }) {
  const [parent, view, latest] = [useRef(), useRef(), useRef()];
  latest.current = { text, catalog, onEdit, onRun };
  useLayoutEffect(() => {
    const extensions = [
      // A key that is held down runs the statement once.
      keymap.of([{ key: "Mod-Enter", run: () => (window.event.repeat || latest.current.onRun?.(), true) }]),
      minimalSetup,
      dialect.language,
      syntaxHighlighting(colours),
      autocompletion({ icons: false, override: [(context) => completions(latest.current.catalog)(context)] }),
      EditorView.editable.of(Boolean(onEdit)),
      EditorView.lineWrapping,
      EditorView.theme({}, { dark: true }),
      EditorView.contentAttributes.of({ "aria-label": label }),
      EditorView.updateListener.of(({ docChanged, state }) => {
        if (docChanged && state.doc.toString() !== latest.current.text) latest.current.onEdit?.(state.doc.toString());
      }),
    ];
    view.current = new EditorView({ parent: parent.current, extensions });
    return () => view.current.destroy();
  }, []);
  useLayoutEffect(() => {
    const shown = view.current.state.doc.toString();
    // What is alike at the start stays, and so does a cursor there.
    let from = 0;
    while (from < shown.length && shown[from] === text[from]) from++;
    if (shown !== text) view.current.dispatch({ changes: { from, to: shown.length, insert: text.slice(from) } });
  }, [text]);
  useLayoutEffect(() => {
    const { state } = view.current;
    // The server counts characters, and JavaScript halves of some.
    const at = error?.position && [...state.doc.toString()].slice(0, error.position - 1).join("").length;
    const { from, to } = state.wordAt(at || 0) ?? { from: at, to: at };
    const marks = error?.position ? [{ from, to, severity: "error", message: error.message }] : [];
    view.current.dispatch(setDiagnostics(state, marks));
  }, [error]);
  return html`<div class="editor" ref=${parent}></div>`;
}
