/// The formats that users see: drops ([DropFiles], [DropBinary], [DropJson]), questions
/// ([QuestionJson]) and plans ([PlanFiles]).
package depot.formats;
