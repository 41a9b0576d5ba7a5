//! The one way in which our code becomes an operator of DataFusion's.

use std::fmt::{self, Debug, Formatter};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use futures::{StreamExt, TryStreamExt};

use crate::Batches;
use crate::bounds::bounded;
use crate::failure::{ours, theirs};

pub(crate) type Operator = Arc<dyn ExecutionPlan>;

/// Makes one partition of rows from the same partition of each input.
pub(crate) trait Step: Debug + Send + Sync + 'static {
    fn start(self: Arc<Self>, inputs: Vec<Batches>, context: Arc<TaskContext>) -> exact::Result<Batches>;
}

#[derive(Debug)]
pub(crate) struct StepExec {
    step: Arc<dyn Step>,
    inputs: Vec<Operator>,
    properties: Arc<PlanProperties>,
}

impl StepExec {
    pub fn operator(step: Arc<dyn Step>, inputs: Vec<Operator>, schema: SchemaRef) -> Operator {
        let partitions = inputs.first().map_or(1, partitions);
        let properties = PlanProperties::new(
            EquivalenceProperties::new(schema),
            Partitioning::UnknownPartitioning(partitions),
            EmissionType::Both,
            Boundedness::Bounded,
        );
        Arc::new(StepExec { step, inputs, properties: Arc::new(properties) })
    }
}

pub(crate) fn partitions(operator: &Operator) -> usize {
    operator.properties().partitioning.partition_count()
}

impl DisplayAs for StepExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut Formatter) -> fmt::Result {
        self.step.fmt(f)
    }
}

impl ExecutionPlan for StepExec {
    fn name(&self) -> &str {
        Self::static_name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Operator> {
        self.inputs.iter().collect()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, inputs: Vec<Operator>) -> Result<Operator> {
        Ok(StepExec::operator(self.step.clone(), inputs, self.schema()))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let start = |input: &Operator| Ok(bounded(input.execute(partition, context.clone())?.map_err(ours).boxed()));
        let inputs = self.inputs.iter().map(start).collect::<Result<_>>()?;
        let batches = bounded(self.step.clone().start(inputs, context).map_err(theirs)?);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches.map_err(theirs))))
    }
}
