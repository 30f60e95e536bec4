/// The formats that users see: drops ([DropCsv], [DropBinary], [DropJson]), questions
/// ([QuestionJson]) and plans ([PlanFiles]).
package depot.formats;
