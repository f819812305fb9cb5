# A bank at its cap got receipts and orders with no record

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With its cap full of discarded records, `submit` and `schedule set` exited 0. A lost disk then took the proof, the positions and the order.
- **Cause.** Peers waived the record of a bank at its cap, its node took an order without one for secure, and a blank kept its room for good.
- **Fix.** No ack is given without the record, and a book or an order that finds no room is refused. Blanks have [a cap of their own](../what-a-record-promises.md), so discards make room.
- **Test.** `a_book_whose_records_find_no_room_gets_no_receipt_until_they_do`, `an_order_whose_record_finds_no_room_is_refused` and `empty_records_take_the_room_of_books_only_beyond_a_cap_of_their_own`.
- **Cost.** A thief of a bank's key who fills its cap now bars it from filing.
