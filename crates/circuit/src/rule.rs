//! The rules by which a circuit spares work. A report names those that a scenario has used, and the tests see that all are reached.

macro_rules! rules {
    ($($rule:ident: $name:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Rule {
            $($rule,)*
        }

        impl Rule {
            pub const ALL: &[Rule] = &[$(Rule::$rule,)*];

            pub fn name(self) -> &'static str {
                match self {
                    $(Rule::$rule => $name,)*
                }
            }
        }
    };
}

rules! {
    TouchedGroups: "only the touched groups",
    Subtracted: "the difference",
    Sliced: "kept slices",
    Unfiltered: "filters not repeated",
    Shortcut: "a narrow dimension",
    Reread: "groups in doubt read again",
    Units: "only the touched units",
    Linked: "kept partners",
    FormerPartners: "former partners",
    SpelledPartners: "partners written out",
    JoinedPartners: "partners joined",
    Unsought: "too many partners to search for",
    ByKey: "rows found by their keys",
    Between: "between the old and the new test",
    Turned: "the sides turned",
    KnownToPass: "tests not repeated",
    HandedOn: "columns handed on",
    Pairs: "kept pairs",
    DistinctPartners: "distinct partners",
    DecisionList: "a decision list",
    RankedMatches: "ranked candidates",
    Outranked: "earlier winners stay",
    NewKeysChecked: "only new keys checked",
    Twins: "rows that share a first match",
    SameOrder: "the same order",
    Merged: "moved rows merged in",
    Stretches: "stretches",
    Round: "a round of a recursion",
}
