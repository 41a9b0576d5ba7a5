//! Holds a family's one statement to the plain requests that define it.

use anyhow::Result;
use itertools::Itertools;

use super::{Check, Step, Trial};
use crate::fuzz::{Case, Request, Verdict, shapley_sql};
use crate::{Agreement, Answer};

/// PostgreSQL's numbers for `bigint`, `smallint`, `integer` and `numeric`.
const NUMBERS: [u32; 4] = [20, 21, 23, 1700];

impl Trial {
    /// Each point's rows are judged as that scenario's. An error must be the one that the first failing point gives alone.
    pub(super) fn sweep(&mut self, case: &Case, request: &Request) -> Result<Option<Check>> {
        let Some(family) = case.sweep_around(request) else { return Ok(None) };
        let (whole, mut last) = (self.send(&family.sql), None);
        for (point, member) in family.members.iter().enumerate() {
            let got = match &whole {
                Ok(Answer { names, type_oids, rows }) => {
                    let own = rows.iter().filter(|row| row[0] == Some(point.to_string()));
                    let rows = own.map(|row| row[family.inputs..].to_vec()).collect();
                    Ok(Answer {
                        names: names[family.inputs..].to_vec(),
                        type_oids: type_oids[family.inputs..].to_vec(),
                        rows,
                    })
                }
                Err(failure) if point + 1 == family.members.len() || self.send(&case.sql(member)).is_err() => {
                    Err(failure.clone())
                }
                Err(_) => continue,
            };
            let check = self.check(case, Step::Sweep, member, got)?;
            let ends = check.got.is_err() || matches!(check.verdict, Verdict::Difference(_));
            last = Some(Check {
                request: request.clone(),
                history: vec![format!("{}; -- at point {point}", family.sql)],
                ..check
            });
            if ends {
                break;
            }
        }
        Ok(last)
    }

    /// Shares out the count of rows and the sum of the last number, if each subset has just PostgreSQL's rows.
    pub(super) fn shapley(&mut self, case: &Case, request: &Request) -> Result<Option<Check>> {
        let Some((head, subsets)) = case.shapley_of(request) else { return Ok(None) };
        let (mut worth, mut select) = (vec![], String::new());
        for (bits, subset) in subsets.iter().enumerate() {
            let ours = self.send(&case.sql(subset)).map(|reply| case.answer(subset, reply));
            let (Ok(ours), Ok(theirs)) = (ours, self.reference.expect(case, subset)?.outcome) else { return Ok(None) };
            let place = theirs.type_oids.iter().rposition(|oid| NUMBERS.contains(oid));
            let Some(place) = place.filter(|_| ours.compare(&theirs, false) == Agreement::Identical) else {
                return Ok(None);
            };
            let values = theirs.rows.iter().flat_map(|row| &row[place]).join(",");
            worth.push(format!(
                "({bits}, 1, {}), ({bits}, 2, (SELECT sum(own) FROM unnest('{{{values}}}'::numeric[]) own))",
                theirs.rows.len()
            ));
            let columns = (0..=place).map(|place| format!("column_{place}")).join(", ");
            select = format!("SELECT count(*), sum(column_{place}) FROM {} AS own ({columns})", case.capture.name);
        }
        let shares = shapley_sql(request.statements().len(), &format!("VALUES {}", worth.join(", ")));
        let [count, sum] = [1, 2].map(|key| format!("min(difference) FILTER (WHERE key = {key})"));
        let mut expected = self.reference.expect(case, request)?;
        expected.outcome =
            self.reference.query(&format!("SELECT {count}, {sum} FROM ({shares}) own GROUP BY step ORDER BY step"))?;
        let sql = format!("{head} {select}");
        let got = self.send(&sql);
        let verdict = match (&got, &expected.outcome) {
            (Ok(ours), Ok(theirs)) if ours.rows.iter().map(|row| &row[2..]).eq(&theirs.rows) => Verdict::SameRows,
            (Err(failure), _) if failure.code == "WI001" && !case.settings.contains(&crate::fuzz::REFUSING) => {
                Verdict::Unjudged("a subset may not be declared")
            }
            _ => Verdict::Difference("other Shapley values".into()),
        };
        Ok(Some(Check {
            step: Step::Shapley,
            request: request.clone(),
            got,
            expected,
            verdict,
            ways: vec![],
            history: vec![sql],
        }))
    }
}
