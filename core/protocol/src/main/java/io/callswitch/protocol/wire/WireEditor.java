package io.callswitch.protocol.wire;

import com.google.protobuf.MessageLite;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Changes fields in a copy of an encoded message, and appends each change to a patch. An edit in a patch is three varints
 * (its offset, the number of deleted bytes and the number of inserted bytes) and the inserted bytes.
 */
public final class WireEditor {
    private static final int SPARE_BYTES = 16;

    private final ResizableBytes content;
    private final WireWriter patch;
    private final int[] offsets;
    /** The message before the edits. */
    private final WireMessage original;

    private final @Nullable WireEditor parent;
    private final int parentField;
    private int editOffset;

    public WireEditor(WireMessage original, WireWriter patch) {
        this(original, patch, copyContent(original), -original.offsets[1], null, 0);
    }

    private WireEditor(
            WireMessage original,
            WireWriter patch,
            ResizableBytes content,
            int shift,
            @Nullable WireEditor parent,
            int parentField) {
        this.original = original;
        this.patch = patch;
        this.content = content;
        this.parent = parent;
        this.parentField = parentField;
        this.offsets = original.offsets.clone();
        shiftOffsets(0, shift);
    }

    public void setVarint(int field, long value) {
        int insertion = beginFieldEdit(field);
        patch.writeVarint(field, value);
        endEdit(field, insertion);
    }

    public void setFixed64(int field, long value) {
        int insertion = beginFieldEdit(field);
        patch.writeFixed64(field, value);
        endEdit(field, insertion);
    }

    public void setString(int field, String value) {
        int insertion = beginFieldEdit(field);
        patch.writeString(field, value);
        endEdit(field, insertion);
    }

    public void setMessage(int field, MessageLite value) {
        int insertion = beginFieldEdit(field);
        patch.writeMessage(field, value);
        endEdit(field, insertion);
    }

    public void setContent(int field, ResizableBytes value) {
        int insertion = beginFieldEdit(field);
        patch.writeContent(field, value);
        endEdit(field, insertion);
    }

    public void setField(int field, WireMessage source, int sourceField) {
        int insertion = beginFieldEdit(field);
        patch.copyField(field, source, sourceField);
        endEdit(field, insertion);
    }

    public void clearField(int field) {
        endEdit(field, beginFieldEdit(field));
    }

    /** Adds the value of {@code sourceField} as the last element of {@code field}. */
    public void appendElement(int field, WireMessage source, int sourceField) {
        int insertion = beginEdit(offsets[field + 1], 0);
        patch.copyField(field, source, sourceField);
        endEdit(field, insertion);
    }

    /**
     * Adds {@code value} to {@code field} before {@code next}, or at the end if that is null. Here and below, an element
     * is one of the original message, and the elements of one field are changed from first to last.
     */
    public void insertElement(int field, @Nullable WireMessage next, WireMessage value) {
        int insertion = beginEdit(next == null ? offsets[field + 1] : next.offsets[0] + getShift(field), 0);
        patch.writeMessage(field, value);
        endEdit(field, insertion);
    }

    public void removeElement(int field, WireMessage element) {
        int length = element.offsets[element.offsets.length - 1] - element.offsets[0];
        endEdit(field, beginEdit(element.offsets[0] + getShift(field), length));
    }

    /** Returns an editor of a nested message, which the caller finishes with {@link #finishElement}. */
    public WireEditor editElement(int field, WireMessage element) {
        return new WireEditor(element, patch, content, getShift(field), this, field);
    }

    /** Updates the length of this nested message in its parent. */
    public void finishElement() {
        int length = offsets[offsets.length - 1] - offsets[1];
        if (parent != null && length != original.getSizeBytes()) {
            parent.shiftOffsets(parentField + 1, length - original.getSizeBytes());
            int lengthOffset = Wire.skipVarint(content.bytes, offsets[0]);
            int insertion = parent.beginEdit(lengthOffset, offsets[1] - lengthOffset);
            patch.appendVarint(length);
            parent.endEdit(parentField, insertion);
        }
    }

    /** Returns the edited message. This editor must not be used afterwards. */
    public WireMessage toMessage() {
        return new WireMessage(content.bytes, offsets);
    }

    /** Returns how far the unedited elements at the end of {@code field} have moved. */
    private int getShift(int field) {
        return offsets[field + 1] - original.offsets[field + 1];
    }

    private int beginFieldEdit(int field) {
        return beginEdit(offsets[field], offsets[field + 1] - offsets[field]);
    }

    private int beginEdit(int offset, int deletedCount) {
        editOffset = patch.size;
        patch.appendVarint(offset);
        patch.appendVarint(deletedCount);
        return patch.beginContent();
    }

    private void endEdit(int field, int insertionOffset) {
        patch.endContent(insertionOffset);
        int previousSize = content.size;
        content.applyEdit(patch.bytes, editOffset);
        shiftOffsets(field + 1, content.size - previousSize);
    }

    private void shiftOffsets(int firstIndex, int shift) {
        for (int index = firstIndex; shift != 0 && index < offsets.length; index++) {
            offsets[index] += shift;
        }
    }

    private static ResizableBytes copyContent(WireMessage message) {
        int start = message.offsets[1];
        int size = message.getSizeBytes();
        return new ResizableBytes(Arrays.copyOfRange(message.bytes, start, start + size + SPARE_BYTES), size);
    }
}
