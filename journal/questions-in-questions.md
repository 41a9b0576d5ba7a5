# Questions inside questions

**The problem.** A question in `FROM` is text that runs as a statement of its own. The statement around it knew only its columns. Seven bugs came of that:
inputs that set no parameter, that were taken by an inner input of the same name, or that could not be read, and a statement's question that ran once for all subsets.

**The rule.** A question is asked where it is read, under the statements before it at that point. `session/src/questions.rs` has it in one type.

| Choice | Taken | Not taken |
|---|---|---|
| How outer statements keep their inputs | Each carries its values (`Step::inputs`), and the binder moves to them. | Literals in the syntax tree: an input's type and an untyped value have no exact spelling, and a question inside a statement is a string. Fresh names for inner inputs: they name columns and parameters. |
| What a sweep knows of a question | Its `Reach`, from names alone. The points depend on that, and describing needs a point. | One walk for both, which is a circle. |
| The types of a question that reads an input | Those that hold its columns at each choice of the inputs' types, with no scale. | Those of the first point, to which later points would be rounded. |
| A statement's question that no input reaches | Kept, by the statements before it. | Asking it at each of 100,000 points. |

How a statement's question is matched with its rows [has since changed](a-question-and-its-place.md).

**Left as it was.** A question is still resolved again when it runs, since its rights and its views are checked there. A tree that is resolved once would also
save that work, and was not tried. An input that a statement has no value for stays open, so a session's scenario can use the input of a sweep in `FROM`.
