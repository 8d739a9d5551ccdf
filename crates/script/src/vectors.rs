//! The functions that OpenSearch's k-NN plugin adds to Painless.

use crate::Fault;
use crate::heap::{Outcome, Value};
use crate::machine::Machine;
use crate::tree::Method as M;
use epochal_model::{FieldId, Space};

pub fn space_of(method: M) -> Option<Space> {
    Some(match method {
        M::cosineSimilarity => Space::Cosine,
        M::innerProduct => Space::InnerProduct,
        M::l1Norm => Space::L1,
        M::l2Squared => Space::L2,
        M::lInfNorm => Space::LInf,
        _ => return None,
    })
}

impl Machine<'_> {
    fn vector(&mut self, field: FieldId) -> Outcome<&[f32]> {
        self.document.as_mut().expect("only a document has fields").vector(field)
    }

    /// The present document's vector, as a list.
    pub fn values_of_vector(&mut self, field: FieldId) -> Outcome<Value> {
        let values = self.vector(field)?.iter().copied().map(Value::Float).collect();
        self.heap.new_list(values).map(Value::List)
    }

    /// The arguments are a list of numbers and a field. A cosine may be given the length of that list too.
    pub fn compare_vectors(&mut self, method: M, arguments: &[Value]) -> Outcome<Value> {
        let space = space_of(method).expect("it is such a function");
        let (query, field, length) = match *arguments {
            [query @ Value::List(_), field @ Value::Field(_)] => (query, field, None),
            [query @ Value::List(_), field @ Value::Field(_), length] if space == Space::Cosine => {
                (query, field, Some(length.to_double()?))
            }
            _ => {
                return Err(Fault::new(format!(
                    "[{method:?}] takes a list of numbers, and a field such as doc['vector']"
                )));
            }
        };
        let field = match self.heap.slice(field).and_then(<[Value]>::first) {
            Some(&Value::Vector(field)) => field,
            Some(_) => return Err(Fault::new(format!("[{method:?}] needs a field of type [knn_vector]"))),
            None => {
                return Err(Fault::new(
                    "A document doesn't have a value for a vector field! Use doc[<field>].size()==0 to check if a document is missing a field!",
                ));
            }
        };
        let values = self.heap.slice(query).unwrap_or_default();
        let query = values.iter().map(|value| value.to_double().map(|it| it as f32)).collect::<Outcome<Vec<f32>>>()?;
        self.heap.charge(2 * query.len())?;
        let vector = self.vector(field)?;
        space.check(&query, vector.len()).map_err(Fault::new)?;
        let closeness = space.closeness(&query, vector);
        Ok(Value::Float(match (space, length) {
            (Space::Cosine, Some(length)) => closeness * Space::InnerProduct.closeness(&query, &query).sqrt() / length,
            (Space::Cosine | Space::InnerProduct, _) => closeness,
            _ => 0.0 - closeness,
        } as f32))
    }
}
